// kafkajs. client_run.py describes the arguments and the output. A fourth argument sets the
// consumer's maxWaitTimeInMs.
const readline = require('node:readline')
const { once } = require('node:events')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners } = require('kafkajs')

const [mode, bootstrapServers, topic, maxWaitMillis] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrapServers.split(',') })

async function produceRecords() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const queuedMessages = []
  let inputOpen = true
  const input = readline.createInterface({ input: process.stdin })
  input.on('line', line => {
    const [key, value] = line.split(':')
    queuedMessages.push({ key, value })
  })
  once(input, 'close').then(() => (inputOpen = false))
  while (inputOpen || queuedMessages.length > 0) {
    if (queuedMessages.length === 0) {
      await sleep(2)
      continue
    }
    // One send at a time: concurrent sends are reordered by retries.
    for (const result of await producer.send({ topic, messages: queuedMessages.splice(0) })) {
      console.log(`delivered to partition ${result.partition} (offset ${result.baseOffset})`)
    }
  }
  await producer.disconnect()
}

async function consumeRecords() {
  const consumer = kafka.consumer({
    groupId: topic,
    maxWaitTimeInMs: maxWaitMillis && Number(maxWaitMillis),
  })
  await consumer.connect()
  await consumer.subscribe({ topics: [topic], fromBeginning: true })
  await consumer.run({
    eachMessage: async ({ partition, message }) =>
      console.log(`consumed ${partition} ${message.offset} ${message.key}`),
  })
}

if (mode === 'produce') {
  produceRecords()
} else {
  consumeRecords()
}

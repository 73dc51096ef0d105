// kafkajs. client_run.py describes the arguments and the output. A fourth argument has the
// consumer's settings as JSON.
const readline = require('node:readline')
const { once } = require('node:events')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, Partitioners } = require('kafkajs')

const PARTITION_COUNT = 4
const COLLECTION_MILLIS = 100
const RETRY_DELAY_MILLIS = 300
const [mode, bootstrapServers, topic, consumerSettings = '{}'] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrapServers.split(',') })

// Takes over when kafkajs has used up its own five retries.
async function retryUntilSuccess(action) {
  for (;;) {
    try {
      return await action()
    } catch (error) {
      console.error(`Retrying in the application: ${error}`)
      await sleep(RETRY_DELAY_MILLIS)
    }
  }
}

async function sendMessages(producer, messages) {
  for (const result of await producer.send({ topic, messages })) {
    console.log(`delivered to partition ${result.partition} (offset ${result.baseOffset})`)
  }
}

// If a node dies, a send() for several partitions can succeed without its records: the retry skips
// every broker that has already answered, even if it is their new leader.
function sendEachPartition(producer, messages) {
  const partitions = new Set(messages.map(message => message.partition))
  return Promise.all(
    [...partitions].map(partition => {
      const part = messages.filter(message => message.partition === partition)
      return retryUntilSuccess(() => sendMessages(producer, part))
    })
  )
}

async function produceRecords() {
  const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner })
  await retryUntilSuccess(() => producer.connect())
  const queuedMessages = []
  let inputOpen = true
  let killAnnounced = false
  process.on('SIGUSR2', () => (killAnnounced = true))
  const input = readline.createInterface({ input: process.stdin })
  input.on('line', line => {
    const [key, value] = line.split(':')
    queuedMessages.push({ key, value, partition: Number(key) % PARTITION_COUNT })
  })
  once(input, 'close').then(() => (inputOpen = false))
  while (inputOpen || queuedMessages.length > 0) {
    if (queuedMessages.length === 0) {
      await sleep(2)
      continue
    }
    if (killAnnounced) {
      await sendEachPartition(producer, queuedMessages.splice(0))
    } else {
      // Lets a call have records for all partitions.
      await sleep(COLLECTION_MILLIS)
      await sendMessages(producer, queuedMessages.splice(0))
    }
  }
  await producer.disconnect()
}

async function consumeRecords() {
  const consumer = kafka.consumer({ groupId: topic, ...JSON.parse(consumerSettings) })
  // kafkajs restarts a crashed consumer after some errors only, and leaves the rest to its caller.
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    if (!payload.restart) {
      retryUntilSuccess(consumeRecords)
    }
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
  retryUntilSuccess(consumeRecords)
}

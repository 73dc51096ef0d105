// Arguments: BOOTSTRAP MODE. Starts a sendBatch() to 6 partitions each of `auth` and `other` every 5 ms until standard input ends. Prints
// the topic, the partition, the offset and the value of each record of a successful call; the offset is -1 if the result has none.
// MODE can contain `awaited` (one call at a time) and `idempotent`.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, mode] = process.argv.slice(2)
const maxOpenCallCount = mode.includes('awaited') ? 1 : 100
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${log.message} ${log.broker} ${log.error}`)
const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator })
const producer = kafka.producer({ idempotent: mode.includes('idempotent'), metadataMaxAge: 2000 })
const openCalls = new Set()
let isInputOpen = true
process.stdin.on('end', () => (isInputOpen = false)).resume()

async function sendMessages(callIndex) {
  const value = `${mode}-${callIndex}`
  const messages = Array.from({ length: 6 }, (_, partition) => ({ partition, value }))
  const topicMessages = ['auth', 'other'].map(topic => ({ topic, messages }))
  try {
    const results = await producer.sendBatch({ topicMessages })
    const findOffset = (topic, partition) => results.find(result => result.topicName === topic && result.partition === partition)?.baseOffset
    const lines = topicMessages.flatMap(({ topic }) => messages.map(({ partition }) => `${topic} ${partition} ${findOffset(topic, partition) ?? -1} ${value}`))
    console.log(lines.join('\n'))
  } catch (error) {
    console.error(`${Date.now() / 1000} send failed: ${value} ${error}`)
  }
}

async function produceRecords() {
  await producer.connect()
  await sendMessages(0)
  for (let callIndex = 1; isInputOpen; await sleep(5)) {
    if (openCalls.size < maxOpenCallCount) {
      const call = sendMessages(callIndex++).then(() => openCalls.delete(call))
      openCalls.add(call)
    }
  }
  await Promise.race([Promise.all(openCalls), sleep(10000)])
  process.exit(0)
}

produceRecords()

// Arguments: BOOTSTRAP CA_FILE USER PASSWORD PRODUCER_COUNT SETTINGS_JSON TOPIC:PARTITION... Every 50 ms until standard input ends, each producer
// starts a sendBatch() with one record for each of those partitions. Prints the value of each successful call.
const { readFileSync } = require('node:fs')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, authorityFile, username, password, producerCount, settings, ...partitionNames] = process.argv.slice(2)
const ssl = { ca: [readFileSync(authorityFile)] }
const sasl = { mechanism: 'scram-sha-256', username, password }
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${log.message} ${log.broker} ${log.error}`)
let isInputOpen = true
process.stdin.on('end', () => (isInputOpen = false)).resume()

async function sendRecords(producer, value) {
  const topicMessages = partitionNames
    .map(name => name.split(':'))
    .map(([topic, partition]) => ({ topic, messages: [{ partition: Number(partition), value }] }))
  try {
    const results = await producer.sendBatch({ topicMessages })
    console.log(value)
    if (results.length < topicMessages.length) {
      console.error(`${Date.now() / 1000} incomplete result: ${value} ${JSON.stringify(results)}`)
    }
  } catch (error) {
    console.error(`${Date.now() / 1000} call failed: ${value} ${error}`)
  }
}

async function runProducer(_, producerIndex) {
  await sleep(40 * producerIndex)
  const kafka = new Kafka({ brokers: bootstrap.split(','), ssl, sasl, logLevel: logLevel.ERROR, logCreator })
  const producer = kafka.producer(JSON.parse(settings))
  await producer.connect()
  await sendRecords(producer, `${producerIndex}-0`)
  const calls = []
  for (let callIndex = 1; isInputOpen; callIndex++) {
    calls.push(sendRecords(producer, `${producerIndex}-${callIndex}`))
    await sleep(50)
  }
  await Promise.race([Promise.all(calls), sleep(15000)])
}

Promise.all(Array.from({ length: Number(producerCount) }, runProducer)).then(() => process.exit(0))

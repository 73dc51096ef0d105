// Arguments: BOOTSTRAP NAME INTERVAL_MILLIS SETTINGS_JSON. Starts a send() of one record to auth:0 in each interval until standard
// input ends, without awaiting earlier calls. Prints the number and the offset of each successful call.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const MAX_OPEN_CALL_COUNT = 20
const [bootstrap, name, intervalMillis, settings] = process.argv.slice(2)
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${name} ${log.message} ${log.broker} ${log.error}`)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator }).producer(JSON.parse(settings))
const openCalls = new Set()
let isInputOpen = true
process.stdin.on('end', () => (isInputOpen = false)).resume()

async function sendRecord(number) {
  try {
    const [result] = await producer.send({ topic: 'auth', messages: [{ partition: 0, value: `${name} ${number}` }] })
    console.log(`${number} ${result.baseOffset}`)
  } catch (error) {
    console.error(`${Date.now() / 1000} ${name} send failed: ${error}`)
  }
}

async function produceRecords() {
  await producer.connect()
  await sendRecord(0)
  for (let number = 1; isInputOpen; await sleep(Number(intervalMillis))) {
    if (openCalls.size < MAX_OPEN_CALL_COUNT) {
      const call = sendRecord(number++).then(() => openCalls.delete(call))
      openCalls.add(call)
    }
  }
  await Promise.all(openCalls)
  process.exit(0)
}

produceRecords()

// Arguments: BOOTSTRAP TOPIC SETTINGS_JSON. Awaits one send() per record. mixed_clients.py describes the input and the output.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, topic, settings] = process.argv.slice(2)
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${log.message} ${log.broker} ${log.error}`)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator }).producer(JSON.parse(settings))
let isStopRequested = false
process.stdin.on('data', () => (isStopRequested = true))

async function produceRecords() {
  await producer.connect()
  for (let number = 0; !isStopRequested; number++) {
    try {
      const [result] = await producer.send({ topic, messages: [{ partition: number % 4, key: `${number}`, value: `${number}` }] })
      console.log(`ok ${number} ${result.baseOffset}`)
    } catch (error) {
      console.log(`unknown ${number} ${error}`)
    }
    await sleep(5)
  }
  process.exit(0)
}

produceRecords()

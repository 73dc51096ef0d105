// Arguments: BOOTSTRAP SETTINGS. Each input line has concurrent calls, such as `auth:0,1 audit:0`, each of which sends one
// record to each of its partitions. `auth:0:5` starts 5 ms later. Prints the partitions of the records whose calls have succeeded, such as `auth:1`.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, settings] = process.argv.slice(2)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING }).producer(JSON.parse(settings))

async function sendCall(call) {
  const [topic, partitions, delayMillis] = call.split(':')
  if (delayMillis) await new Promise(resolve => setTimeout(resolve, Number(delayMillis)))
  const messages = partitions.split(',').map(partition => ({ partition: Number(partition), value: partition }))
  return producer.send({ topic, messages }).then(() => messages.map(message => `${topic}:${message.partition}`), () => [])
}

async function produceRecords() {
  await producer.connect()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(JSON.stringify((await Promise.all(line.split(' ').map(sendCall))).flat()))
  }
  await producer.disconnect()
}

produceRecords()

// Arguments: BOOTSTRAP SETTINGS. Each input line has concurrent calls for `auth`, such as `0,1 1`, each of which sends one
// record to each of its partitions. Prints the partitions of the records whose calls have succeeded.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, settings] = process.argv.slice(2)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING }).producer(JSON.parse(settings))

async function sendCall(call) {
  const messages = call.split(',').map(partition => ({ partition: Number(partition), value: partition }))
  return producer.send({ topic: 'auth', messages }).then(() => messages.map(message => message.partition), () => [])
}

async function produceRecords() {
  await producer.connect()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(JSON.stringify((await Promise.all(line.split(' ').map(sendCall))).flat()))
  }
  await producer.disconnect()
}

produceRecords()

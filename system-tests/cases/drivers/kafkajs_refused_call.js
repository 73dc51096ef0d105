// Arguments: BOOTSTRAP OVERSIZED_PARTITION RETRY_JSON. An idempotent producer sends one record to each of two partitions of auth
// in one call. One record has 2 MB. Prints the call's error, or "pending" after 40 s.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, oversizedPartition, retry] = process.argv.slice(2)
const kafka = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING })
const producer = kafka.producer({ idempotent: true, retry: JSON.parse(retry) })
const messages = [0, 1].map(partition => ({ partition, value: 'x'.repeat(partition === Number(oversizedPartition) ? 2e6 : 10) }))

async function sendCall() {
  await producer.connect()
  const result = producer.send({ topic: 'auth', messages }).then(() => 'ok', error => error.type ?? `${error.name}: ${error.message}`)
  console.log(await Promise.race([result, sleep(40000, 'pending')]))
  process.exit(0)
}

sendCall()

// Arguments: BOOTSTRAP TOPIC CALL_COUNT EQUAL_CALL_COUNT. After one call and one input line, an idempotent producer starts CALL_COUNT calls for
// partitions 0 and 1, and prints the number that have succeeded. The first EQUAL_CALL_COUNT calls have equal records, and all others are distinct.
const { once } = require('node:events')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, topic, callCount, equalCallCount] = process.argv.slice(2)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING }).producer({ idempotent: true })

function sendCall(index) {
  const value = `${index < Number(equalCallCount) ? 0 : index}`
  return producer.send({ topic, messages: [0, 1].map(partition => ({ partition, value })) }).then(() => true, () => false)
}

async function produceRecords() {
  await producer.connect()
  await producer.send({ topic, messages: [{ partition: 0, value: 'first' }] })
  console.log('ready')
  await once(process.stdin, 'data')
  const results = await Promise.all(Array.from({ length: Number(callCount) }, (_, index) => sendCall(index)))
  console.log(results.filter(Boolean).length)
  process.exit()
}

produceRecords()

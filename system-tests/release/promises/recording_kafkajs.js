// Arguments: produce|consume BOOTSTRAP TOPIC OUTPUT_FILE PARTITION_COUNT. Writes the events of history.py, with the credentials of
// AUDIT_CLIENT_SETTINGS. The producer ends at the first line of its standard input, the consumer at the end offsets that this line lists.
const { createHash, randomBytes, randomInt } = require('node:crypto')
const fs = require('node:fs')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const PARTITIONS_PER_CALL = 6
const [mode, bootstrap, topic, outputPath, partitionCount] = process.argv.slice(2)
const settings = JSON.parse(process.env.AUDIT_CLIENT_SETTINGS)
const kafka = new Kafka({
  brokers: bootstrap.split(','),
  logLevel: logLevel.ERROR,
  ssl: { ca: [fs.readFileSync(settings['ssl.ca.location'])] },
  sasl: { mechanism: 'scram-sha-512', username: settings['sasl.username'], password: settings['sasl.password'] },
})
const output = fs.openSync(outputPath, 'w')
let inputLine = null
process.stdin.once('data', (data) => (inputLine = data.toString()))

const getTime = () => Number(process.hrtime.bigint()) / 1e9
const computeDigest = (value) => BigInt('0x' + createHash('sha256').update(value).digest('hex').slice(0, 14))

async function produceRecords() {
  const producer = kafka.producer({ idempotent: true, retry: { retries: 1000, maxRetryTime: 1000 } })
  await producer.connect()
  for (; inputLine === null; await sleep(50)) {
    const partitions = new Set(Array.from({ length: PARTITIONS_PER_CALL }, () => randomInt(Number(partitionCount))))
    const messages = [...partitions].map((partition) => ({ partition, value: randomBytes(300) }))
    const startTime = getTime()
    const results = await producer.send({ topic, messages }).catch((error) => console.error(error))
    for (const { partition, value } of messages) {
      // A call that succeeds without a result for one of its partitions has still acknowledged it.
      const offset = results?.find((result) => result.partition === partition)?.baseOffset ?? -1
      const outcome = results ? 'acknowledged' : 'unknown'
      fs.writeSync(output, `["Append","kafkajs",true,${partition},${computeDigest(value)},${startTime},${getTime()},"${outcome}",${offset},""]\n`)
    }
  }
}

async function consumeRecords() {
  const retry = { retries: 1, restartOnFailure: async () => true }
  const consumer = kafka.consumer({ groupId: 'kafkajs', maxWaitTimeInMs: 500, sessionTimeout: 6000, heartbeatInterval: 1000, retry })
  const positions = new Map()
  await consumer.connect()
  await consumer.subscribe({ topic, fromBeginning: true })
  await consumer.run({
    eachBatch: async ({ batch: { partition, messages } }) => {
      const offsets = messages.map((message) => Number(message.offset))
      // A restart continues at the committed offset, which can precede the position.
      if (offsets[0] < positions.get(partition)) {
        fs.writeSync(output, `["Seek","kafkajs/0",${partition},${offsets[0]}]\n`)
      }
      fs.writeSync(output, `["Read","kafkajs/0",${partition},[${offsets}],[${messages.map((message) => computeDigest(message.value))}]]\n`)
      positions.set(partition, offsets.at(-1) + 1)
    },
  })
  while (!inputLine?.split(' ').every((endOffset, partition) => (positions.get(partition) ?? 0) >= Number(endOffset))) {
    await sleep(100)
  }
}

;(mode === 'produce' ? produceRecords() : consumeRecords()).then(() => process.exit(0))

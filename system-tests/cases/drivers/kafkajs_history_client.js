// Arguments: BOOTSTRAP PARTITION_COUNT. request_history.py describes the output.
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const partitionCount = Number(process.argv[3])
const kafka = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING })
const getTime = () => Number(process.hrtime.bigint()) / 1e9
let isInputOpen = true
process.stdin.on('data', () => (isInputOpen = false))

async function produceRecords() {
  const producer = kafka.producer({ idempotent: true, retry: { retries: 1000, maxRetryTime: 1000 } })
  await producer.connect()
  for (let number = 0; isInputOpen; await sleep(60)) {
    const messages = [0, 1, 2].map(() => ({ partition: number % partitionCount, value: `kafkajs-${number++}` }))
    const startTime = getTime()
    let [results, error] = [[], 0]
    try {
      results = await producer.send({ topic: 'auth', messages })
    } catch (failure) {
      error = `${failure}`.replaceAll(/\s/g, '_')
    }
    for (const { partition, value } of messages) {
      const offset = results.find((result) => result.partition === partition)?.baseOffset ?? -1
      console.log(`append ${partition} ${value} ${startTime} ${getTime()} ${offset} ${error}`)
    }
  }
  process.exit(0)
}

produceRecords()

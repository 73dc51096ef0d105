// Arguments: BOOTSTRAP SETTINGS INTERVAL_MILLIS. Sends distinct records to auth:0 until its input ends: one call per interval,
// or with the interval 0 one call at a time. Prints "ready" after its first call, and a JSON summary at the end.
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, settings, intervalMillis] = process.argv.slice(2)
const producer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.NOTHING }).producer(JSON.parse(settings))
const summary = { sent_count: 0, failed_count: 0, max_stall_millis: 0 }
let lastSuccessMillis
let stopRequested = false

async function sendRecord(number) {
  try {
    await producer.send({ topic: 'auth', messages: [{ partition: 0, value: `record-${number}` }] })
    summary.sent_count++
    recordStall()
  } catch (error) {
    summary.failed_count++
    summary.last_error = String(error)
  }
}

function recordStall() {
  summary.max_stall_millis = Math.max(summary.max_stall_millis, Date.now() - (lastSuccessMillis ?? Date.now()))
  lastSuccessMillis = Date.now()
}

async function produceRecords() {
  process.stdin.on('end', () => (stopRequested = true)).resume()
  await producer.connect()
  await sendRecord(0)
  console.log('ready')
  for (let number = 1; !stopRequested; number++) {
    const call = sendRecord(number)
    await (Number(intervalMillis) ? new Promise(resolve => setTimeout(resolve, Number(intervalMillis))) : call)
  }
  recordStall()
  console.log(JSON.stringify(summary))
  process.exit(0)
}

produceRecords()

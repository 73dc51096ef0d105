// Arguments: BOOTSTRAP MODE INTERVAL_MILLIS [CA_FILE PASSWORD]. Starts a send() of 7 records to `auth` in each interval until standard input ends, and
// prints the values of successful calls. All settings are defaults. MODE can contain `keyless` (the client selects the partitions),
// `awaited` (one call at a time), `gzip`, `idempotent`, `queued` (maxInFlightRequests=1), `single` (one record per call) and `triple`.
const { setTimeout: sleep } = require('node:timers/promises')
const { CompressionTypes, Kafka, logLevel } = require('kafkajs')

const [bootstrap, mode, intervalMillis, authorityFile, password] = process.argv.slice(2)
const maxOpenCallCount = mode.includes('awaited') ? 1 : 200
const compression = mode.includes('gzip') ? CompressionTypes.GZIP : CompressionTypes.None
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${mode} ${log.message} ${log.broker} ${log.error}`)
const ssl = authorityFile && { ca: [require('node:fs').readFileSync(authorityFile)] }
const sasl = password && { mechanism: 'scram-sha-256', username: 'load', password }
const producer = new Kafka({ ssl, sasl, brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator }).producer({
  idempotent: mode.includes('idempotent'),
  maxInFlightRequests: mode.includes('queued') ? 1 : undefined,
})
const openCalls = new Set()
let isInputOpen = true
process.stdin.on('end', () => (isInputOpen = false)).resume()

async function sendMessages(callIndex) {
  const messages = Array.from({ length: mode.includes('single') ? 1 : mode.includes('triple') ? 3 : 7 }, (_, index) => ({
    partition: mode.includes('keyless') ? undefined : index,
    value: `${mode}-${index}-${callIndex}-${Date.now()}`,
  }))
  try {
    await producer.send({ topic: 'auth', messages, compression })
    console.log(messages.map(message => message.value).join('\n'))
  } catch (error) {
    console.error(`${Date.now() / 1000} ${mode} send failed: ${error}`)
  }
}

async function produceRecords() {
  await producer.connect()
  await sendMessages(0)
  for (let callIndex = 1; isInputOpen; callIndex++) {
    if (openCalls.size < maxOpenCallCount) {
      const call = sendMessages(callIndex).then(() => openCalls.delete(call))
      openCalls.add(call)
    }
    await sleep(Number(intervalMillis))
  }
  await Promise.race([Promise.all(openCalls), sleep(10000)])
  process.exit(0)
}

produceRecords()

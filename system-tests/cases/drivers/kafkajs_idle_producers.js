// Arguments: BOOTSTRAP TLS_DIRECTORY USER PRODUCER_COUNT [PASSWORD]. Connects producers that send nothing, and prints "ready".
// Without PASSWORD they use the certificate of USER. For each line of standard input, a new producer appends a record to auth,
// and prints "ok" or its error.
const { readFileSync } = require('node:fs')
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, directory, username, producerCount, password] = process.argv.slice(2)
const readFile = name => readFileSync(`${directory}/${name}`)
const certificate = password ? {} : { cert: readFile(`${username}.crt`), key: readFile(`${username}.key`) }
const kafka = new Kafka({
  brokers: bootstrap.split(','),
  ssl: { ca: [readFile('ca.crt')], ...certificate },
  sasl: password && { mechanism: 'scram-sha-256', username, password },
  logLevel: logLevel.NOTHING,
})

async function appendRecord() {
  const producer = kafka.producer()
  await producer.connect()
  await producer.send({ topic: 'auth', messages: [{ value: 'value' }] })
  await producer.disconnect()
}

async function runProducers() {
  for (let index = 0; index < Number(producerCount); index++) {
    await kafka.producer().connect()
  }
  console.log('ready')
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    console.log(await appendRecord().then(() => 'ok', error => `${error.name}: ${error.message}`))
  }
}

runProducers()

// migration_faults.py describes the arguments and the output. Each producer awaits its calls, which have a record for each partition.
const { readFileSync } = require('node:fs')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, name, producerCount, tlsDirectory] = process.argv.slice(2)
const readTlsFile = fileName => readFileSync(`${tlsDirectory}/${fileName}`)
const ssl = tlsDirectory ? { ca: readTlsFile('ca.crt'), cert: readTlsFile('app.crt'), key: readTlsFile('app.key') } : null
const maxMetadataAgeMs = Number(process.env.MAX_METADATA_AGE_MS ?? 300000)
let isInputOpen = true
process.stdin.on('end', () => (isInputOpen = false)).resume()

async function produceRecords(index) {
  const kafka = new Kafka({ brokers: bootstrap.split(','), clientId: name + index, ssl, logLevel: logLevel.NOTHING })
  const producer = kafka.producer({ idempotent: name === 'kafkajs_idempotent', metadataMaxAge: index % 2 ? maxMetadataAgeMs : 200 })
  await producer.connect()
  for (let number = 0; isInputOpen; number += 4) {
    const messages = [0, 1, 2, 3].map(partition => ({ partition, value: `${name}${index} ${number + partition}` }))
    try {
      const results = await producer.send({ topic: 'auth', messages })
      for (const { partition, value } of messages) {
        console.log(`${value} ok ${results.find(result => result.partition === partition)?.baseOffset}`)
      }
    } catch (error) {
      messages.forEach(({ value }) => console.log(`${value} failed ${error.name} ${error.message}`))
    }
    await sleep(30)
  }
}

Promise.all(Array.from({ length: Number(producerCount) }, (_, index) => produceRecords(index))).then(() => process.exit(0))

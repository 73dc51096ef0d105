// Arguments: BOOTSTRAP CA_FILE USER PASSWORD CONSUMER_COUNT. Each consumer has its own group, and reads auth with the default settings.
// Prints "record GROUP" for each record, and "stopped GROUP ERROR" if kafkajs gives up without a retry.
const { readFileSync } = require('node:fs')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, authorityFile, username, password, consumerCount] = process.argv.slice(2)
const kafka = new Kafka({
  brokers: bootstrap.split(','),
  ssl: { ca: [readFileSync(authorityFile)] },
  sasl: { mechanism: 'scram-sha-256', username, password },
  logLevel: logLevel.NOTHING,
})

async function runConsumer(groupId) {
  const consumer = kafka.consumer({ groupId })
  consumer.on(consumer.events.CRASH, ({ payload }) => console.log(`${payload.restart ? 'restarted' : 'stopped'} ${groupId} ${payload.error}`))
  await consumer.connect()
  await consumer.subscribe({ topic: 'auth', fromBeginning: true })
  await consumer.run({ eachMessage: async () => console.log(`record ${groupId}`) })
}

for (let index = 0; index < Number(consumerCount); index++) {
  runConsumer(`group-${index}`).catch(error => console.log(`failed group-${index} ${error}`))
}

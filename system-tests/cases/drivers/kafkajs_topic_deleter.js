// Argument: BOOTSTRAP. Deletes the topic that each input line names.
const readline = require('node:readline')
const { Kafka, logLevel } = require('kafkajs')

const admin = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING }).admin()

async function deleteTopics() {
  await admin.connect()
  for await (const topic of readline.createInterface({ input: process.stdin })) {
    await admin.deleteTopics({ topics: [topic] })
  }
  await admin.disconnect()
}

deleteTopics()

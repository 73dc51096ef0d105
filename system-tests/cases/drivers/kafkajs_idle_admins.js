// Arguments: BOOTSTRAP ADMIN_COUNT. Each admin client lists the topics, which connects it to all nodes.
// After an input line, admin N deletes the topic "topic-N", and prints the result.
const { once } = require('node:events')
const { Kafka, logLevel } = require('kafkajs')

const LISTING_COUNT = 15
const kafka = new Kafka({ brokers: process.argv[2].split(','), logLevel: logLevel.NOTHING })
const admins = Array.from({ length: Number(process.argv[3]) }, () => kafka.admin())

async function deleteTopics() {
  for (const admin of admins) {
    await admin.connect()
    for (let count = 0; count < LISTING_COUNT; count++) await admin.listTopics()
  }
  console.log('ready')
  await once(process.stdin, 'data')
  for (const [index, admin] of admins.entries()) {
    console.log(await admin.deleteTopics({ topics: [`topic-${index}`] }).then(() => 'ok', String))
  }
  process.exit(0)
}

deleteTopics()

// Arguments: BOOTSTRAP [CA_FILE PASSWORD]. Consumes `auth` from its start in the group `load`, and prints the partition, the offset and the value of each record.
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, authorityFile, password] = process.argv.slice(2)
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} consumer ${log.message} ${log.broker} ${log.error}`)
const ssl = authorityFile && { ca: [require('node:fs').readFileSync(authorityFile)] }
const sasl = password && { mechanism: 'scram-sha-256', username: 'load', password }
const kafka = new Kafka({ ssl, sasl, brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator })
const consumer = kafka.consumer({ groupId: 'load', maxWaitTimeInMs: 500, sessionTimeout: 6000, heartbeatInterval: 1000, retry: { retries: 1 } })

async function printMessage({ partition, message }) {
  console.log(`${partition} ${message.offset} ${message.value}`)
}

consumer.subscribe({ topics: ['auth'], fromBeginning: true }).then(() => consumer.run({ eachMessage: printMessage }))

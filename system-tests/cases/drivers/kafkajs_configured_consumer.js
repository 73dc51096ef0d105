// Arguments: BOOTSTRAP SETTINGS_JSON. Consumes `auth` from its start, and prints the value of each record.
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, settings] = process.argv.slice(2)
const logCreator = () => ({ log }) => console.error(`${Date.now() / 1000} ${log.message} ${log.broker} ${log.error}`)
const consumer = new Kafka({ brokers: bootstrap.split(','), logLevel: logLevel.ERROR, logCreator }).consumer(JSON.parse(settings))

async function printMessage({ message }) {
  console.log(`${message.value}`)
}

consumer.subscribe({ topics: ['auth'], fromBeginning: true }).then(() => consumer.run({ eachMessage: printMessage }))

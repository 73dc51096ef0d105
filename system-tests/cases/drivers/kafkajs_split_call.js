// Arguments: BOOTSTRAP PRODUCER_COUNT SETTINGS_JSON CONNECT_DELAY_MS. Each producer calls sendBatch() for `auth` and `audit`, once before and
// once after a line of input. With a positive CONNECT_DELAY_MS, it loses its connection before the second call, reconnects to BOOTSTRAP
// that much later, and meanwhile refreshes its metadata for the topic `other`. Prints the values of the successful calls of each round.
const net = require('node:net')
const readline = require('node:readline')
const { setTimeout: sleep } = require('node:timers/promises')
const { Kafka, logLevel } = require('kafkajs')

const [bootstrap, producerCount, settings, connectDelayMs] = process.argv.slice(2)

function createProducer() {
  const sockets = []
  let delayMs = 0
  const socketFactory = ({ host, port, onConnect }) => {
    const socket = net.connect({ host, port }, () => setTimeout(onConnect, `${host}:${port}` === bootstrap ? delayMs : 0))
    sockets.push(socket)
    return socket
  }
  const producer = new Kafka({ brokers: [bootstrap], socketFactory, logLevel: logLevel.NOTHING }).producer(JSON.parse(settings))
  const sendValue = (topics, value) =>
    producer.sendBatch({ topicMessages: topics.map(topic => ({ topic, messages: [{ value }] })) }).then(() => [value], () => [])
  return {
    sendFirstCall: value => producer.connect().then(() => sendValue(['auth', 'audit'], value)),
    async sendSecondCall(value) {
      delayMs = Number(connectDelayMs)
      if (delayMs > 0) {
        sockets.forEach(socket => socket.end())
        await sleep(300)
        setTimeout(() => sendValue(['other'], value), 50)
      }
      return sendValue(['auth', 'audit'], value)
    },
  }
}

async function runProducers() {
  const producers = Array.from({ length: Number(producerCount) }, createProducer)
  const printValues = async calls => console.log(JSON.stringify((await Promise.all(calls)).flat()))
  await printValues(producers.map((producer, index) => producer.sendFirstCall(`first-${index}`)))
  await readline.createInterface({ input: process.stdin })[Symbol.asyncIterator]().next()
  await printValues(producers.map((producer, index) => producer.sendSecondCall(`second-${index}`)))
  process.exit(0)
}

runProducers()

// Argument: BOOTSTRAP. An idempotent librdkafka producer. For each partition index on standard input, it
// appends to partitions 0 to 3 of auth, queries that partition's watermarks and its offset for a
// timestamp, and prints the first error.
#include <librdkafka/rdkafka.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
  char message[512];
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  rd_kafka_conf_set(config, "bootstrap.servers", arguments[1], message, sizeof message);
  rd_kafka_conf_set(config, "enable.idempotence", "true", message, sizeof message);
  rd_kafka_t *producer = rd_kafka_new(RD_KAFKA_PRODUCER, config, message, sizeof message);
  for (int partition; scanf("%d", &partition) == 1; fflush(stdout)) {
    for (int index = 0; index < 4; index++) {
      rd_kafka_producev(producer, RD_KAFKA_V_TOPIC("auth"), RD_KAFKA_V_PARTITION(index),
                        RD_KAFKA_V_VALUE("value", 5), RD_KAFKA_V_END);
    }
    int64_t low, high;
    rd_kafka_resp_err_t error = rd_kafka_flush(producer, 30000);
    if (!error) error = rd_kafka_query_watermark_offsets(producer, "auth", partition, &low, &high, 10000);
    rd_kafka_topic_partition_list_t *queries = rd_kafka_topic_partition_list_new(1);
    rd_kafka_topic_partition_list_add(queries, "auth", partition)->offset = 1;
    if (error) printf("watermarks: ");
    if (!error) error = rd_kafka_offsets_for_times(producer, queries, 10000);
    if (!error) error = queries->elems[0].err;
    rd_kafka_topic_partition_list_destroy(queries);
    puts(rd_kafka_err2name(error));
  }
  return 0;
}

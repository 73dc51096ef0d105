package io.flotilla.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.flotilla.catalog.admin.AdminResponse.Problem;
import io.flotilla.catalog.admin.AdminResponse.ProblemKind;
import io.flotilla.catalog.admin.AdminResponse.ProblemList;
import org.junit.jupiter.api.Test;

class AdminJsonTest {
  @Test
  void readsProblemOfUnknownKind() {
    String body =
        """
        {"healthy": false, "stale": false, "problems": [
          {"kind": "later_kind", "cause": "a", "partition_count": 0, "partitions": [], "next_command": ""},
          {"kind": "node_down", "cause": "b", "partition_count": 0, "partitions": [], "next_command": ""}]}
        """;

    assertThat(AdminJson.MAPPER.readValue(body, ProblemList.class).problems())
        .extracting(Problem::kind, Problem::cause)
        .containsExactly(tuple(null, "a"), tuple(ProblemKind.NODE_DOWN, "b"));
  }
}

package io.flotilla.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class QuorumTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 7).mapToObj(i -> new Member(i + 1, i, i)).toList();

  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void quorumValueEqualsResultOfExhaustiveSearch() {
    for (int i = 0; i < 20_000; i++) {
      var configuration = new Configuration(1, drawMembers(), drawMembers(), drawMembers());
      long[] values = random.longs(MEMBERS.size(), 0, 10).toArray();
      long expected =
          LongStream.range(0, 10)
              .filter(value -> hasMajority(configuration.voters(), values, value))
              .filter(
                  value ->
                      !configuration.isJoint()
                          || hasMajority(configuration.outgoingVoters(), values, value))
              .max()
              .orElse(0);
      assertThat(configuration.computeQuorumValue(member -> values[member.nodeId()]))
          .as("%s", configuration)
          .isEqualTo(expected);
    }
  }

  @Test
  void jointQuorumIntersectsEveryQuorumOfBothVoterSets() {
    for (int i = 0; i < 20_000; i++) {
      var before = new Configuration(1, drawMembers(), List.of(), List.of());
      var after = new Configuration(3, drawMembers(), List.of(), List.of());
      var joint = new Configuration(2, after.voters(), before.voters(), List.of());
      List<Member> side = drawMembers();
      if (joint.hasQuorum(side::contains)) {
        assertThat(before.hasQuorum(member -> !side.contains(member))).as("%s", joint).isFalse();
        assertThat(after.hasQuorum(member -> !side.contains(member))).as("%s", joint).isFalse();
      }
    }
  }

  private List<Member> drawMembers() {
    return MEMBERS.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static boolean hasMajority(List<Member> voters, long[] values, long minValue) {
    return 2 * voters.stream().filter(voter -> values[voter.nodeId()] >= minValue).count()
        > voters.size();
  }
}

package io.flotilla.kafka.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.security.Permission;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuthorizationCacheTest {
  private final AuthorizationCache cache = new AuthorizationCache();
  private final User user = createUser();

  @Test
  void namesOfAllUsersTogetherTakeAtMostTwoMebibytes() {
    List<User> users = IntStream.range(0, 10).mapToObj(_ -> createUser()).toList();
    List<String> names = IntStream.range(0, 4000).mapToObj("%0250d"::formatted).toList();
    users.forEach(each -> names.forEach(name -> cache.addName(each, Permission.WRITE, name)));

    long cachedCount = 0;
    for (User each : users) {
      cachedCount +=
          names.stream().filter(name -> cache.containsName(each, Permission.WRITE, name)).count();
    }
    assertThat(cachedCount * 250).isBetween(1L, 2L << 20);
  }

  @Test
  void nameAppliesToOnePermissionOfOneVersionOfAUser() {
    cache.addName(user, Permission.READ, "auth");

    assertThat(cache.containsName(user, Permission.READ, "auth")).isTrue();
    assertThat(cache.containsName(user, Permission.WRITE, "auth")).isFalse();
    assertThat(cache.containsName(createUser(), Permission.READ, "auth")).isFalse();
  }

  private static User createUser() {
    return new User("tenant", Role.NONE, List.of(), List.of());
  }
}

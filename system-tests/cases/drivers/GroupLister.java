import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/** Arguments: BOOTSTRAP. Lists the groups every 10 ms, and prints their count or "error". */
public class GroupLister {
  public static void main(String[] arguments) throws InterruptedException {
    try (var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      for (int index = 0; index < 20_000; index++) {
        try {
          System.out.println(admin.listGroups().all().get().size());
        } catch (ExecutionException e) {
          System.out.println("error");
        }
        Thread.sleep(10);
      }
    }
  }
}

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Totals each user's spending in a hash table, a thread for each file, then groups users by activity. */
public class Totals {
    static class Spending {
        long events, cents, dearest;

        synchronized void add(long amount) {
            events++;
            cents += amount;
            dearest = Math.max(dearest, amount);
        }
    }

    static final ConcurrentHashMap<String, Spending> users = new ConcurrentHashMap<>();

    static void read(String file) {
        try (var lines = Files.lines(Path.of(file))) {
            lines.forEach(line -> {
                String[] fields = line.split(",");
                users.computeIfAbsent(fields[0], user -> new Spending()).add(Long.parseLong(fields[1]));
            });
        } catch (IOException error) {
            throw new RuntimeException(error);
        }
    }

    public static void main(String[] arguments) throws IOException {
        Arrays.stream(arguments).skip(1).parallel().forEach(Totals::read);
        var byActivity = new TreeMap<Long, long[]>();
        users.forEach((user, spending) -> {
            long[] group = byActivity.computeIfAbsent(spending.events, events -> new long[4]);
            group[0]++;
            group[1] += spending.cents;
            group[2] += spending.dearest;
            group[3] += user.hashCode();
        });
        try (var output = new PrintWriter(arguments[0])) {
            byActivity.forEach((events, group) -> output.println(events + " " + Arrays.toString(group)));
        }
    }
}

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Counts every phrase of up to three words in a trie, a thread for each file, and lists the common ones. */
public class Phrases {
    static final int LONGEST = 3, COMMON = 20;

    static class Node {
        final String word;
        int count;
        Map<String, Node> next;

        Node(String word) {
            this.word = word;
        }

        Node then(String word) {
            if (next == null) next = new HashMap<>();
            return next.computeIfAbsent(word, Node::new);
        }

        Stream<String> common(String before) {
            if (count < COMMON) return Stream.empty();
            String phrase = before + word + " ";
            Stream<Node> longer = next == null ? Stream.empty() : next.values().stream();
            return Stream.concat(Stream.of(phrase + count), longer.flatMap(node -> node.common(phrase)));
        }
    }

    static final Map<String, Node> roots = new ConcurrentHashMap<>();

    static void count(String sentence) {
        Node[] words = Arrays.stream(sentence.split(" ")).map(word -> roots.computeIfAbsent(word, Node::new)).toArray(Node[]::new);
        for (int first = 0; first < words.length; first++) {
            Node node = words[first];
            synchronized (words[first]) {
                node.count++;
                for (int last = first + 1; last < Math.min(first + LONGEST, words.length); last++) {
                    node = node.then(words[last].word);
                    node.count++;
                }
            }
        }
    }

    static void read(String file) {
        try (var lines = Files.lines(Path.of(file))) {
            lines.forEach(Phrases::count);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    public static void main(String[] files) {
        Arrays.stream(files).parallel().forEach(Phrases::read);
        System.out.println(roots.values().parallelStream().flatMap(root -> root.common("")).sorted().collect(Collectors.joining("\n")));
    }
}

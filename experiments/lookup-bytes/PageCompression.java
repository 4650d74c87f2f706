import com.finchpost.harness.data.Dataset;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictTrainer;
import java.lang.management.ManagementFactory;

/**
 * Compresses pages of 20 reviews with several zstd settings. Arguments: files with one review text per line. Dictionaries
 * are trained on the first half of a file, and pages are drawn from the second half.
 */
record Corpus(String name, List<byte[]> trainingPages, List<byte[]> pages) {}

void main(String[] files) throws Exception {
    List<Corpus> corpora = new ArrayList<>();
    var dataset = new Dataset(1, 1_000_000);
    corpora.add(createCorpus("generated", IntStream.range(0, 5000).mapToObj(index -> dataset.getReview(0, index)).toList()));
    Random random = new Random(1);
    for (String file : files) {
        List<String> reviews = new ArrayList<>(Files.readAllLines(Path.of(file)).stream().map(text ->
                "{\"rating\":%d,\"date\":\"2026-12-%02d\",\"text\":\"%s\"}".formatted(random.nextInt(1, 6), random.nextInt(1, 29), text)).toList());
        Collections.shuffle(reviews, random);
        corpora.add(createCorpus(Path.of(file).getFileName().toString(), reviews.subList(0, Math.min(5000, reviews.size()))));
    }
    Map<String, Consumer<ZstdCompressCtx>> settings = new LinkedHashMap<>();
    for (int level : new int[] {3, 1, 4, 5, 6, 7, 9, 11, 12, 13, 15, 19}) {
        settings.put("level " + level, context -> context.setLevel(level));
    }
    for (Corpus corpus : corpora) {
        var trainer = new ZstdDictTrainer(16 << 20, 110_000);
        corpus.trainingPages.forEach(trainer::addSample);
        byte[] dictionary = trainer.trainSamples();
        for (int level : new int[] {3, 6}) {
            var prepared = new ZstdDictCompress(dictionary, level);
            settings.put("level " + level + ", dictionary of " + corpus.name, context -> context.loadDict(prepared));
        }
    }
    Map<Corpus, Double> baseBytes = new HashMap<>();
    settings.forEach((name, setting) -> {
        System.out.printf("%-36s", name);
        for (Corpus corpus : corpora) {
            try (var context = new ZstdCompressCtx()) {
                setting.accept(context);
                double bytes = 0;
                long bestNanos = Long.MAX_VALUE;
                for (int round = 0; round < 3; round++) {
                    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    bytes = corpus.pages.stream().mapToInt(page -> context.compress(page).length).average().orElseThrow();
                    bestNanos = Math.min(bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
                }
                baseBytes.putIfAbsent(corpus, bytes);
                System.out.printf(" | %s %5.0f B %.3f %5d us", corpus.name, bytes, bytes / baseBytes.get(corpus), bestNanos / 1000 / corpus.pages.size());
            }
        }
        System.out.println();
    });
}

Corpus createCorpus(String name, List<String> reviews) {
    List<byte[]> pages = reviews.stream().gather(Gatherers.windowFixed(20))
            .map(page -> String.join("review/5000000000", page).getBytes(StandardCharsets.UTF_8)).toList();
    return new Corpus(name, pages.subList(0, pages.size() / 2), pages.subList(pages.size() / 2, pages.size()));
}

import static com.finchpost.transport.MemoryAccount.UNLIMITED;

import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.lookup.SectionBase;
import com.finchpost.replica.lookup.SectionBatch;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.NettyTransport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends a holder what the other mirrors of a fleet would: requests for rarely read sections, and 15 batches a second
 * for the same often edited companies. Every second entry lacks one item. It takes bucket hashes from the origin, and
 * counts the responses without verifying them.
 *
 * <p>Arguments: MIRROR_URL ORIGIN_URL CA_FILE RECORD_COUNT SHARD SECTIONS_PER_SECOND ENTRIES_PER_BATCH SECONDS.
 */
public record HolderLoad(String mirrorUrl, String originUrl, NettyTransport transport, Dataset dataset, int shard) {
    private static final int REQUESTER_COUNT = 15;

    /** Other mirrors have the companies of lower ranks in their page files. */
    private static final int MIN_FORWARDED_RANK = 50_000;

    private static final int MAX_REFRESHED_RANK = 1_000_000;
    private static final Random RANDOM = new Random();
    private static final Map<String, Integer> OUTCOME_COUNTS = new ConcurrentSkipListMap<>();

    public static void main(String[] arguments) throws Exception {
        var tls = ClientTls.create(Files.readString(Path.of(arguments[2])));
        var transport = new NettyTransport(EventLoops.create(1), tls, AddressPolicy.ALLOW_PRIVATE, ChannelCustomizer.NONE);
        var dataset = new Dataset(1, Long.parseLong(arguments[3]));
        var load = new HolderLoad(arguments[0], arguments[1], transport, dataset, Integer.parseInt(arguments[4]));
        for (int second = 0; second < Integer.parseInt(arguments[7]); second++) {
            startWithinSecond(Integer.parseInt(arguments[5]), load::requestSection);
            startWithinSecond(Math.min(1, Integer.parseInt(arguments[6])), () -> load.requestBatches(Integer.parseInt(arguments[6])));
            Thread.sleep(1000);
        }
        System.out.println(OUTCOME_COUNTS);
        System.exit(0);
    }

    private static void startWithinSecond(int count, Callable<String> task) {
        for (int index = 0; index < count; index++) {
            Thread.startVirtualThread(() -> {
                try {
                    Thread.sleep(RANDOM.nextInt(1000));
                    OUTCOME_COUNTS.merge(task.call(), 1, Integer::sum);
                } catch (Exception e) {
                    OUTCOME_COUNTS.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                }
            });
        }
    }

    private String requestSection() throws Exception {
        SectionBatch.Entry entry = fetchEntry(() -> {
            int rank = Stream.generate(() -> dataset.sampleRank(RANDOM)).filter(drawn -> drawn >= MIN_FORWARDED_RANK).findFirst().get();
            return RANDOM.nextInt(4) == 0 ? dataset.getAbsentCompany(rank) : dataset.getCompany(rank);
        });
        var request = SectionHandler.createRequest(mirrorUrl, entry.subQuery(), entry.bucketHash(), null);
        return "section " + transport.send(request).get().status();
    }

    /** Half of the entries are edited companies, and the others share a bucket with one. */
    private String requestBatches(int entryCount) throws Exception {
        List<SectionBatch.Entry> entries = new ArrayList<>();
        while (entries.size() < entryCount) {
            boolean edited = RANDOM.nextBoolean();
            entries.add(fetchEntry(() -> dataset.getCompany(
                    edited ? dataset.getEditedRank(RANDOM.nextInt(1 << 30)) % MAX_REFRESHED_RANK : RANDOM.nextInt(MAX_REFRESHED_RANK))));
        }
        var batch = new SectionBatch(0, entries);
        startWithinSecond(REQUESTER_COUNT, () -> {
            var response = transport.send(HttpRequest.post(mirrorUrl + SectionBatch.PATH, batch.encode())
                    .withMaxResponseBytes(SectionBatch.MAX_RESPONSE_BYTES)).get();
            for (Bytes result : response.status() == 200 ? batch.decodeResponse(response.body()) : List.<Bytes>of()) {
                OUTCOME_COUNTS.merge(result.length() > 0 ? "entry supplied" : "entry empty", 1, Integer::sum);
            }
            return "batch " + response.status();
        });
        return "version";
    }

    private SectionBatch.Entry fetchEntry(Supplier<String> companies) throws Exception {
        Hash company = Stream.generate(companies).map(CompanyHost::hashCompany).filter(hash -> hash.getBucketIndex(4) == shard).findFirst().get();
        Query query = CompanyKeys.createPageQuery(company, CompanyKeys.DEFAULT_PAGE_SIZE);
        var request = HttpRequest.get(originUrl + "/v1/lookup?q=" + BinaryParameters.encode(query.encode()));
        byte[] answer = transport.send(request.withMaxResponseBytes(query.getMaxAnswerBytes())).get().body();
        ProofNode proof = Answer.decode(answer).decodeProof(TreeId.DATA, query).getBucketProofs().getFirst();
        byte[] fingerprints = SectionBase.fromSection(BucketSection.encode(proof, query), query, UNLIMITED).getFingerprints();
        fingerprints[fingerprints.length / 2] ^= (byte) RANDOM.nextInt(2);
        return new SectionBatch.Entry(query, proof.computeHash(), Bytes.wrap(fingerprints));
    }
}

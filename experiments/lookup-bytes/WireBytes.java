import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.NettyTransport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Breaks down the TCP payload that a mirror sends for the reference queries. Arguments: MIRROR_URL CA_FILE RECORD_COUNT. */
final AtomicLong receivedBytes = new AtomicLong();

void main(String[] arguments) throws Exception {
    var transport = new NettyTransport(
            EventLoops.create(1),
            ClientTls.create(Files.readString(Path.of(arguments[1]))),
            AddressPolicy.ALLOW_PRIVATE,
            (channel, _) -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
                    context.fireChannelRead(message);
                }
            }));
    for (String handshake : List.of("full", "resumed", "resumed again")) {
        transport.closeConnections();
        Thread.sleep(300);
        receivedBytes.set(0);
        int bodyBytes = transport.fetchResponse(HttpRequest.get(arguments[0] + "/v1/root")).body().length;
        Thread.sleep(300);
        IO.println(handshake + " handshake, with the first headers: " + (receivedBytes.get() - bodyBytes));
    }
    var dataset = new Dataset(1, Long.parseLong(arguments[2]));
    var random = new Random(1);
    Map<String, Double> means = new LinkedHashMap<>();
    int lookupCount = 4000;
    for (int index = 0; index < lookupCount; index++) {
        int rank = dataset.sampleRank(random);
        String company = random.nextInt(4) == 0 ? dataset.getAbsentCompany(rank) : dataset.getCompany(rank);
        Query query = CompanyKeys.createPageQuery(CompanyHost.hashCompany(company), CompanyKeys.DEFAULT_PAGE_SIZE);
        receivedBytes.set(0);
        byte[] body = transport
                .fetchResponse(HttpRequest.get(arguments[0] + "/v1/lookup?q=" + BinaryParameters.encode(query.encode())))
                .body();
        Answer answer = Answer.decode(body);
        var proof = answer.decodeProof(TreeId.DATA, query);
        int rootBytes = 3 + answer.getRoot().getEncoded().length();
        int pathBytes = 32 * proof.getSiblingHashes().size();
        int hashBytes = proof.getBucketProofs().getFirst().listItems().stream()
                .mapToInt(node -> node instanceof ProofNode.Pruned ? 33 : node instanceof ProofNode.HashLeaf ? 80 : 0)
                .sum();
        BiConsumer<String, Number> add = (name, bytes) -> means.merge(name, bytes.doubleValue() / lookupCount, Double::sum);
        add.accept("TLS records, HTTP/2 frames and headers", receivedBytes.get() - body.length);
        add.accept("signed root", rootBytes);
        add.accept("top-tree path", pathBytes);
        add.accept("hashes and neighbours in the bucket, about", hashBytes);
        add.accept("compressed keys and values", body.length - rootBytes - pathBytes - hashBytes);
    }
    means.forEach((name, bytes) -> System.out.printf("%s: %.0f%n", name, bytes));
    System.exit(0);
}

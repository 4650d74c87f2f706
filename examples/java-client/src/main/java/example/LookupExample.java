package example;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.config.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Prints a company's verified score and reviews. Arguments: client.json, a state file and a host name. */
public final class LookupExample {
    public static void main(String[] arguments) throws IOException {
        ClientConfig config = JsonFiles.readFile(Path.of(arguments[0]), ClientConfig.class);
        try (FinchpostClient client =
                FinchpostClient.builder(config).stateFile(Path.of(arguments[1])).build()) {
            CompanyPage page = client.lookupAddresses(List.of(arguments[2]), 20)
                    .join()
                    .getFirst()
                    .page();
            System.out.println("score: " + page.score());
            page.reviews().forEach(review -> System.out.println(review.key() + ": " + review.value()));
        }
    }
}

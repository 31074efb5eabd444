package dev.ledgerline.s3;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.ledgerline.api.LedgerlineException;
import dev.ledgerline.core.runtime.Platform;
import dev.ledgerline.core.store.Store;
import dev.ledgerline.core.store.StoreProvider;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens {@code s3://bucket/prefix}, with the endpoint, region and credentials that the AWS environment names. */
public final class S3StoreProvider implements StoreProvider {
    private static final Pattern LOCATION = Pattern.compile("s3://([A-Za-z0-9][A-Za-z0-9._-]*)(?:/(.*?))?/?");

    /** By bucket, for all the stores that the process opens in it. */
    private static final LoadingCache<S3Client, Map<String, RequestBudget>> BUDGETS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(client -> new ConcurrentHashMap<>());

    @Override
    public String scheme() {
        return "s3";
    }

    @Override
    public Store open(String location) {
        return open(location, S3Clients.fromEnvironment());
    }

    static Store open(String location, S3Client client) {
        Matcher parts = LOCATION.matcher(location);
        if (!parts.matches()) {
            throw LedgerlineException.badRequest("'" + location + "' names no bucket. Write s3://bucket/prefix.");
        }
        String bucket = parts.group(1);
        if (bucket.endsWith("--x-s3")) {
            throw LedgerlineException.badRequest("'" + bucket
                    + "' is a directory bucket, which does not list objects in order. Use a general purpose bucket.");
        }
        RequestBudget budget =
                BUDGETS.get(client).computeIfAbsent(bucket, name -> new RequestBudget(Platform.system()));
        Store whole = new S3Store(new Bucket(client, bucket, budget));
        String prefix = parts.group(2);
        return prefix == null || prefix.isEmpty() ? whole : whole.under(prefix);
    }
}

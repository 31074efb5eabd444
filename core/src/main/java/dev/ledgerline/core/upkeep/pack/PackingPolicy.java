package dev.ledgerline.core.upkeep.pack;

import dev.ledgerline.api.schema.UpkeepSettings;

/**
 * Says when a partition's small files are worth packing. They lie in tiers by size. A tier is packed once it has enough
 * files to make one of the next, so a byte is written a few times at most, however slowly the partition fills. Once the
 * small files add up to a whole group, they become files of the target size, which are not packed again.
 */
public record PackingPolicy(UpkeepSettings settings) {
    /** A clustered table is sorted this many target files at a time, and a look-up reads one of them. */
    public static final int FILES_PER_SORT = 8;

    static final int TIERS = 4;
    private static final int FAN_IN = 16;

    /** Of a small file. Tier 0 has the largest. */
    int tierOf(long fileBytes) {
        int tier = 0;
        for (long least = settings.targetFileBytes() / 2 / FAN_IN;
                fileBytes < least && tier < TIERS - 1;
                least /= FAN_IN) {
            tier++;
        }
        return tier;
    }

    long groupBytes() {
        return settings.targetFileBytes() * (settings.clusterBy().isEmpty() ? 1 : FILES_PER_SORT);
    }

    /** Less than a group of a clustered table stays in small files, so that it is sorted with the rest later. */
    long fileBytes(boolean isWholeGroup) {
        return settings.targetFileBytes()
                / (isWholeGroup || settings.clusterBy().isEmpty() ? 1 : 4);
    }

    /** This tier and those of smaller files are to be packed. It is {@link #TIERS} if none is. */
    int firstDueTier(Tiers partition) {
        if (partition.bytes() >= groupBytes()) {
            return 0;
        }
        int tier = 1;
        while (tier < TIERS && partition.files().get(tier) < FAN_IN) {
            tier++;
        }
        return tier;
    }

    long dueFiles(Tiers partition) {
        return partition.filesFrom(firstDueTier(partition));
    }
}

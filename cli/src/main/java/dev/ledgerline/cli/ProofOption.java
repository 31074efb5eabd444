package dev.ledgerline.cli;

import dev.ledgerline.core.tenure.ReadProof;
import picocli.CommandLine.Option;

/** See {@link ReadProof#WITNESSES} for what that gains, and why it is not the default. */
final class ProofOption {
    @Option(
            names = "--proof",
            paramLabel = "store|witnesses",
            defaultValue = "${env:LEDGERLINE_PROOF:-store}",
            description =
                    "What shows that a read is fresh. Witnesses are quicker on S3, and trust clocks (LEDGERLINE_PROOF; now ${DEFAULT-VALUE}).")
    private ReadProof proof = ReadProof.STORE;

    ReadProof value() {
        return proof;
    }
}

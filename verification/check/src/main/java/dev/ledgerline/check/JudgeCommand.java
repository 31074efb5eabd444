package dev.ledgerline.check;

import dev.ledgerline.check.history.History;
import dev.ledgerline.check.judge.Judge;
import dev.ledgerline.check.judge.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "judge", description = "Hold a recorded history against the promises.")
final class JudgeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The history, and any files of Fault lines.")
    List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        return report(Judge.judge(History.read(files)));
    }

    static int report(Verdict verdict) {
        System.out.println(verdict);
        return verdict.broken().isEmpty() ? 0 : 1;
    }
}

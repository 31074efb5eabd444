"""Changes that the judge's own Spark makes, so that whatever it has kept of the table can show."""

from dataclasses import dataclass

from programs import Shell


@dataclass
class Statements:
    shell: Shell
    has_cache: bool = False

    def run(self, table: str, statement: str) -> None:
        """The statement owes nothing to the rows that this Spark has collected for the judge."""
        setting = f"spark.ledgerline.readVersion.{table}"
        self.shell.ask(f"SET {setting} = none")
        try:
            self.run_guarded(statement)
        finally:
            self.shell.ask(f"RESET {setting}")

    def run_guarded(self, statement: str) -> None:
        print("Spark:", statement)
        self.shell.ask(statement)

    def cache(self, table: str) -> None:
        self.has_cache = True
        self.run_guarded(f"CACHE TABLE ledger.{table}")

    def uncache(self) -> None:
        """A cache follows its own application's changes, and rightly not those of others."""
        if self.has_cache:
            self.has_cache = False
            self.shell.ask("CLEAR CACHE")

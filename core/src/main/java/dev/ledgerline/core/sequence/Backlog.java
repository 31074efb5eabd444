package dev.ledgerline.core.sequence;

import dev.ledgerline.core.log.state.TableState;

/** Upkeep that holds a write back while it is too far behind. */
public interface Backlog {
    Backlog NONE = new Backlog() {
        @Override
        public boolean holdsBackIn(TableState head) {
            return false;
        }

        @Override
        public void workOff() {}
    };

    /** Reads nothing, and never waits. */
    boolean holdsBackIn(TableState head);

    /** Does or awaits one step of the upkeep. Its failure refuses the writes that are held back. */
    void workOff();
}

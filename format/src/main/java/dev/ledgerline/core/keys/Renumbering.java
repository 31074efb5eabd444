package dev.ledgerline.core.keys;

/** Says what becomes of the rows of a merge's inputs. It may be asked many times. */
public interface Renumbering {
    interface Visitor {
        void accept(int input, int row, int newRow);
    }

    /** Visits each row that is kept. The rows of one input keep their order. */
    void forEach(Visitor visitor);
}

package dev.ledgerline.core.table;

import dev.ledgerline.api.ErrorCode;
import dev.ledgerline.api.LedgerlineException;

/** A name is free because its table was given another, which not every caller may learn. */
public final class TableRenamedException extends LedgerlineException {
    private static final long serialVersionUID = 1;

    private final String oldName;
    private final String newName;

    TableRenamedException(String oldName, String newName) {
        super(ErrorCode.NOT_FOUND, detail(oldName, " to " + newName));
        this.oldName = oldName;
        this.newName = newName;
    }

    public String newName() {
        return newName;
    }

    public String detailWithoutNewName() {
        return detail(oldName, "");
    }

    private static String detail(String oldName, String whereTo) {
        return "There is no table named %s. It was renamed%s, and keeps its folder. Repeat any write whose outcome is unknown under the new name."
                .formatted(oldName, whereTo);
    }
}

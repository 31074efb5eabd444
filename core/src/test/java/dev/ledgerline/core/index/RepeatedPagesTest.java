package dev.ledgerline.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepeatedPagesTest {
    private final RepeatedPages pages = new RepeatedPages();

    @Test
    void thePagesOfEverySearchStayWhileOthersComeAndGo() {
        for (int search = 0; search < 20; search++) {
            assertThat(read(false, 0)).isEqualTo(search >= 2);
            assertThat(read(false, 10 + search / 2)).isFalse();
            assertThat(read(true, 1)).isEqualTo(search >= 2);
            assertThat(read(true, 50 + search / 2)).isFalse();
        }
        assertThat(pages.read(true, 1, new byte[2], 2)).isFalse();
    }

    @Test
    void onlyLargeIndexesInALargeCacheKeepPages() {
        assertThat(RepeatedPages.suit(10 << 20, 200 << 20)).isTrue();
        assertThat(RepeatedPages.suit(100 << 10, 200 << 20)).isFalse();
        assertThat(RepeatedPages.suit(10 << 20, 30 << 20)).isFalse();
    }

    private boolean read(boolean isLeaf, int offset) {
        byte[] bytes = new byte[1];
        if (pages.read(isLeaf, offset, bytes, 1)) {
            assertThat(bytes).containsExactly(offset + 7);
            return true;
        }
        pages.noteRead(isLeaf, offset, new byte[] {(byte) (offset + 7)}, 1);
        return false;
    }
}

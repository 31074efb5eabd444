package dev.ledgerline.core.plan;

import dev.ledgerline.core.run.Run;
import org.roaringbitmap.RoaringBitmap;

/** Some rows of a run, at least one. Nobody changes the bitmap. */
public record Selection(Run run, RoaringBitmap rows) {}

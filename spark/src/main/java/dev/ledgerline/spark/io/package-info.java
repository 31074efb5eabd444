/** File systems for data files, and checks of what they return. */
package dev.ledgerline.spark.io;

/** The coordinators of one store: how they find each other, and divide work. */
package dev.ledgerline.core.cluster.members;

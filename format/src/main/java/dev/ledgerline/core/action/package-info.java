/**
 * Actions between their two forms: JSON Lines outside, and columns inside. Nothing here keeps an object per file or
 * touches a store, except to read the runs that it prints.
 */
package dev.ledgerline.core.action;

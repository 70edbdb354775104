// Package listing answers a reader from one Image of a table. It encodes the runs that the reader's filters select,
// skips the cells in which no row can match, and judges whether a range of windows would leave rows out.
//
// Like every package under view, it only reads, and applying a log entry never reaches it. So a change here needs no new level.
package listing

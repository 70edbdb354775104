// Package rewrite finds, in Images of a table, the runs that a deletion of rows or a downsampling must rewrite.
// The leader logs what it finds, and the catalog judges each such request again when it is applied.
//
// Like every package under view, it only reads, and applying a log entry never reaches it. So a change here needs no new level.
package rewrite

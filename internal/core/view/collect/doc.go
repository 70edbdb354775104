// Package collect tells the collector which objects it may delete, from facts that the catalog took at one moment.
//
//   - A Garbage yields the files that commits have removed from a table, once they are condemned and due. With each it
//     names the files that now have its rows, so that the collector can check those first.
//   - A Sweep finds orphans: uploads under a closed token that no commit named.
//
// Like every package under view, it only reads, and applying a log entry never reaches it. So a change here needs no new level.
package collect

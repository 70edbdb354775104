// Package level2 is the catalog of the second and third releases, frozen and cut down to replaying their logs and saving
// the result. It has the rules of levels 1 and 2, and loads the snapshots of level 0 too.
//
// Do not improve this package, or those under it. Even the size of a packed run decides which files a stored entry calls deleted.
package level2

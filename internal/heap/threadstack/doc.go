// Package threadstack gives small stacks to the threads of a program that imports it.
//
// A program that was built with cgo has the C library make its threads, and glibc gives each a stack of 8 MiB. Go code
// never runs on those, but a limit on data (ulimit -d) counts all of them. A coordinator on 32 cores has 40 threads, and
// over 150 while its disk is slow, so they alone would fill a limit of 1 GiB. Without cgo the package does nothing.
package threadstack

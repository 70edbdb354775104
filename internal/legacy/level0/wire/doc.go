// Package wire holds the stored messages of level 0.
package wire

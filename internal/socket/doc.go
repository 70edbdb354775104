// Package socket makes TCP connections cheaper for a process that mostly waits for them.
package socket

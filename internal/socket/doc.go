// Package socket makes TCP connections cheaper for a process that mostly waits for them. [Direct] spares the scheduler
// their system calls, and a [Gatherer] reads many of them for one wake-up.
package socket

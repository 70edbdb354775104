// Package tampv1 is Tamp's API: its messages, and its gRPC service. Most programs use the client package instead.
package tampv1

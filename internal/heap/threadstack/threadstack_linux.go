//go:build !race

package threadstack

/*
#define _GNU_SOURCE
#include <pthread.h>

// This runs before Go makes its first thread. The size is twice that of musl, on which Go runs too.
// If a call fails, threads keep their usual size.
__attribute__((constructor)) static void use_small_stacks(void) {
	pthread_attr_t attributes;
	if (pthread_attr_init(&attributes) == 0) {
		if (pthread_attr_setstacksize(&attributes, 256 << 10) == 0) {
			pthread_setattr_default_np(&attributes);
		}
		pthread_attr_destroy(&attributes);
	}
}
*/
import "C"

//go:build cgo && !android

package node

// In a build with cgo, the C library creates the runtime's threads, by default with 8 MiB of stack each. RLIMIT_DATA counts all of that,
// so the threads of a machine with many cores exhausted it between two readings of readDataLimit. Goroutines have their own stacks, and
// musl runs the resolver on 128 KiB. The constructor precedes the first thread, which a Go init function does not.

/*
#define _GNU_SOURCE
#include <pthread.h>

__attribute__((constructor)) static void limit_thread_stacks(void) {
	pthread_attr_t attributes;
	pthread_attr_init(&attributes);
	pthread_attr_setstacksize(&attributes, 512 << 10);
	pthread_setattr_default_np(&attributes);
	pthread_attr_destroy(&attributes);
}
*/
import "C"

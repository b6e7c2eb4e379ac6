// Package outbox keeps the unacknowledged entries of one channel, in memory and in a log, and proves ranges of them.
package outbox

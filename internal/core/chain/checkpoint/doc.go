// Package checkpoint stores ledger states as files, loads them within a memory limit, and provides a second state on which
// finalized blocks can be executed again. It schedules nothing, and does not know which checkpoints a manifest names.
package checkpoint

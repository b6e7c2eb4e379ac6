// Package repair restores the damaged records of a blockstore.Store: it recomputes them from other stored data, or verifies the
// copy of an untrusted peer. It schedules nothing, and all its methods are safe off the event loop.
package repair

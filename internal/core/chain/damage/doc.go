// Package damage names the stored records of a chain, and registers those that a read has found damaged.
package damage

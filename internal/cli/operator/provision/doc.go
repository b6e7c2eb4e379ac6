// Package provision creates the files that nodes start from: signer directories, configurations, and
// the genesis of a network whose operators each made their own keys.
package provision

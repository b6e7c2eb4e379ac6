// Package addressorder sorts the accounts by address hash, in memory and in a checkpoint.
package addressorder

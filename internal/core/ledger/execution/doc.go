// Package execution applies the rules of one block to the accounts, the recent keys and the Version of its parent.
package execution

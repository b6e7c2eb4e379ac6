// Package hashtable provides the open-addressing table of the indexes of accounts and of recent payment keys.
package hashtable

// Package nonceset holds the unused nonces of one account, and their hash.
package nonceset

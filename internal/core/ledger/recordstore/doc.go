// Package recordstore defines the fixed-size record of an account, its encoding and its leaf hash, and stores records in pages.
package recordstore

// Package pagestore locates and reads the pages of accounts in an indexed checkpoint.
//
// A page has one extent in the snapshot, and a small one in each increment that has modified it. An increment also repeats the
// records of a page's newest extents when that page would otherwise exceed a fixed number of them, which bounds the reads of a page.
package pagestore

//go:build !linux

package paged

func adviseHugePages([]byte) {}

//go:build !amd64 || purego

package digest

func sumPairsInLanes[Digest ~[32]byte](_, _ []Digest) (count int) { return 0 }

func sumMessagesInLanes[Digest ~[32]byte](_ []Digest, _ [][]byte) (count int) { return 0 }

func runJobsInKernels([]Job, bool) (count int) { return 0 }

func roundUpJobCount(jobCount int) int { return jobCount }

package digest

import "slices"

// Chains runs jobs of which some have the digest of an earlier one in their message. A long chain can use only one lane, so the jobs
// that belong to no chain fill the lanes beside it. The zero value is empty, and its memory is reused after Reset.
type Chains struct {
	jobs []Job
	// steps holds the position of each job in its chain, from 1, or 0 if it is in none.
	steps []uint32
	// stepCounts holds the number of jobs by that position.
	stepCounts []int
	stepEnds   []int // Positions in sorted.
	sorted     []Job
}

// Reset removes all jobs.
func (c *Chains) Reset() {
	c.jobs, c.steps, c.stepCounts = c.jobs[:0], c.steps[:0], c.stepCounts[:0]
}

// ClearJobs is Reset, and also drops the references to the messages and destinations of all earlier jobs.
func (c *Chains) ClearJobs() {
	c.Reset()
	clear(c.jobs[:cap(c.jobs)])
	clear(c.sorted[:cap(c.sorted)])
}

// AddJob adds a result of NewJob, and returns its index.
func (c *Chains) AddJob(job Job) (index int) {
	c.jobs, c.steps = append(c.jobs, job), append(c.steps, 0)
	return len(c.jobs) - 1
}

// LinkJobs makes field, which is in the message of the newest job, the destination of the job at previousIndex. Each job can be
// linked once to an earlier one, and once to a later one.
func (c *Chains) LinkJobs(previousIndex int, field *[32]byte) {
	step := max(1, c.steps[previousIndex])
	for len(c.stepCounts) <= int(step)+1 {
		c.stepCounts = append(c.stepCounts, 0)
	}
	c.stepCounts[1] += int(step - c.steps[previousIndex])
	c.stepCounts[step+1]++
	c.jobs[previousIndex].digest, c.steps[previousIndex], c.steps[len(c.steps)-1] = field, step, step+1
}

// GetDigest returns the destination of the job at index.
func (c *Chains) GetDigest(index int) *[32]byte { return c.jobs[index].digest }

// RunJobs runs all jobs. Only GetDigest and Reset may follow.
func (c *Chains) RunJobs() {
	if len(c.stepCounts) == 0 {
		RunJobs(c.jobs)
		return
	}
	// sorted holds the jobs of no chain, and then those of each step with room for the jobs that fill its lanes.
	c.stepCounts[0] = len(c.jobs)
	for _, count := range c.stepCounts[1:] {
		c.stepCounts[0] -= count
	}
	length := 0
	c.stepEnds = c.stepEnds[:0]
	for _, count := range c.stepCounts {
		c.stepEnds, length = append(c.stepEnds, length), length+roundUpJobCount(count)
	}
	c.sorted = slices.Grow(c.sorted[:0], length)[:length]
	for index, step := range c.steps {
		c.sorted[c.stepEnds[step]] = c.jobs[index]
		c.stepEnds[step]++
	}
	unchained := c.sorted[:c.stepEnds[0]]
	for step := 1; step < len(c.stepCounts); step++ {
		count, end := c.stepCounts[step], c.stepEnds[step]
		addedCount := min(roundUpJobCount(count)-count, len(unchained))
		for offset := range addedCount {
			c.sorted[end+offset] = unchained[offset]
		}
		unchained = unchained[addedCount:]
		RunJobs(c.sorted[end-count : end+addedCount])
	}
	RunJobs(unchained)
}

package simd

import (
	"math/rand/v2"
	"testing"
)

func BenchmarkAddTerms(b *testing.B) {
	v := newVerifier(rand.NewPCG(1, 2))
	v.checkSum(signItems(256, 256))
	w := &v.buckets
	for b.Loop() {
		for p := range 200 {
			addTerms(&w.runningSum, &w.points[0], &w.nextTerms, &w.terms[0][p])
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*1600), "ns/add")
}

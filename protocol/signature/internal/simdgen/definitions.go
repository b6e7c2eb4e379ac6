package main

// kernelDefinitions lists the assembly functions. Their Go declarations document them.
var kernelDefinitions = []struct {
	name  string
	build func(*kernel)
}{
	{"hashBlocks", buildHashBlocks},
	{"weighScalars", buildWeighScalars},
	{"startRoots", func(k *kernel) {
		product := k.declarePointer("product")
		encoded := k.loadEncodedPoint(k.declarePointer("encoded"))
		k.storeVectors(product, k.concatElements(k.multiplyAndCarry(encoded.u, encoded.v))...)
	}},
	{"squarePair", func(k *kernel) {
		result, a := k.declarePointer("result"), k.declarePointer("a")
		first := k.squareElement(k.loadElement(a, 0))
		second := k.squareElement(k.loadElement(a, 1))
		k.storeVectors(result, k.concatElements(k.carryElement(first), k.carryElement(second))...)
	}},
	{"multiplyPair", func(k *kernel) {
		result := k.declarePointer("result")
		a := k.declarePointer("a")
		b := k.declarePointer("b")
		first := k.multiplyElements(k.loadElement(a, 0), k.loadElement(b, 0))
		second := k.multiplyElements(k.loadElement(a, 1), k.loadElement(b, 1))
		k.storeVectors(result, k.concatElements(k.carryElement(first), k.carryElement(second))...)
	}},
	{"finishRoots", func(k *kernel) {
		roots := k.declarePointer("roots")
		encoded := k.loadEncodedPoint(k.declarePointer("encoded"))
		root := k.computeRoot(encoded, k.loadElement(k.declarePointer("power"), 0))
		k.storeVectors(roots, k.convertRadix(root, fieldLimbBits, 64, 4)...)
	}},
	{"decodeWithRoots", func(k *kernel) {
		result := k.declarePointer("result")
		encoded := k.loadEncodedPoint(k.declarePointer("encoded"))
		root := k.convertRadix(k.loadVectors(k.declarePointer("roots"), 4, unbounded), 64, fieldLimbBits, limbCount)
		decoded, validMask := k.decodePoint(encoded, root)
		k.storeVectors(result, append(k.concatElements(decoded.sum, decoded.difference, decoded.scaledT), validMask)...)
	}},
	{"doublePoint", func(k *kernel) {
		p := k.declarePointer("p")
		k.storeVectors(p, k.concatPoint(k.doublePoint(k.loadPoint(p)))...)
	}},
	{"doublePointWithoutT", func(k *kernel) {
		p := k.declarePointer("p")
		k.storeVectors(p, k.concatPoint(k.doublePoint(k.loadPoint(p)))[:3*limbCount]...)
	}},
	{"addAffine", func(k *kernel) {
		p, q := k.declarePointer("p"), k.declarePointer("q")
		affine := splitAffinePoint(k.loadVectors(q, 3*limbCount, maxCarriedLimb))
		k.storeVectors(p, k.concatPoint(k.addPoints(k.loadPoint(p), affine, k.declareLaneMask("negatedLanes")))...)
	}},
	{"storeAddends", func(k *kernel) {
		lanes := k.declareLanePointers("entries")
		q := k.convertToAddend(k.loadPoint(k.declarePointer("p")))
		k.scatterWords(lanes, k.concatElements(q.sum, q.difference, q.scaledT, q.twiceZ))
	}},
	{"addAddends", func(k *kernel) {
		p := k.declarePointer("p")
		gathered := k.gatherPoint(k.declareLanePointers("entries"))
		q := addend{sum: gathered.sum, difference: gathered.difference, scaledT: gathered.z, twiceZ: gathered.t}
		k.storeVectors(p, k.concatPoint(k.addPoints(k.loadPoint(p), q, k.declareLaneMask("negatedLanes")))...)
	}},
	{"storeAffineEntries", func(k *kernel) {
		lanes := k.declareLanePointers("entries")
		k.scatterWords(lanes, convertElements(k.loadVectors(k.declarePointer("q"), 3*limbCount, maxCarriedLimb), k.convertToSumLimbs))
	}},
	{"addTerms", func(k *kernel) {
		p, table := k.declarePointer("p"), k.loadPointer(k.declareArgument("firstPoint"))
		terms := k.declarePointer("terms")
		k.advanceTerms(table, terms, k.declareArrayPointer("nextTerm", termListBytes))
		q := splitAffinePoint(k.gatherWords(k.locateTerms(table, terms), 3*limbCount, k.getSumLimbBound()))
		k.storeRunningSum(p, k.addTerm(k.loadRunningSum(p), q, k.shiftLeft(k.loadVectors(terms, 1, unbounded)[0], 63)))
	}},
	{"addRunningSums", func(k *kernel) {
		p := k.declarePointer("p")
		k.storeRunningSum(p, k.addRunningSum(k.loadRunningSum(p), k.loadRunningSum(k.declarePointer("q"))))
	}},
	{"addTotal", func(k *kernel) {
		p, total := k.declarePointer("p"), k.loadVectors(k.declarePointer("q"), 4*limbCount, k.getSumLimbBound())
		q := k.convertToAddend(splitPoint(convertElements(total, k.convertFromSumLimbs)))
		k.storeVectors(p, k.concatPoint(k.addPoints(k.loadPoint(p), q, nil))...)
	}},
	{"maskZeroX", func(k *kernel) {
		mask, p := k.declarePointer("mask"), k.loadPoint(k.declarePointer("p"))
		k.storeVectors(mask, k.maskZeroLanes(k.subtractElements(p.sum, p.difference)))
	}},
}

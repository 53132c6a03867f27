package clusterfile

import "slices"

// TestRegions are the six regions of tests and benchmarks, in the order that
// they are used.
var TestRegions = []string{"us-east", "us-west", "eu-west", "ap-northeast", "eu-central", "ap-southeast"}

// testRTTms holds, for each test region, the round trips to those after it.
// They are rounded from typical public-cloud figures.
var testRTTms = [][]float64{
	{65, 70, 150, 90, 215},
	{120, 100, 140, 165},
	{200, 25, 170},
	{225, 70},
	{155},
}

// TestRTTs returns File.RTTms, in both directions, for those of the regions
// that are test regions.
func TestRTTs(regions []string) map[string]map[string]float64 {
	rtts := map[string]map[string]float64{}
	for _, from := range regions {
		rtts[from] = map[string]float64{}
		for _, to := range regions {
			i, j := slices.Index(TestRegions, from), slices.Index(TestRegions, to)
			i, j = min(i, j), max(i, j)
			if i >= 0 && i != j {
				rtts[from][to] = testRTTms[i][j-i-1]
			}
		}
	}
	return rtts
}

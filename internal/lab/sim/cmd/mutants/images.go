package main

const (
	images     = "protocol/replica/images.go"
	loading    = "protocol/replica/loading.go"
	copying    = "protocol/replica/copy.go"
	checkpoint = "protocol/replica/checkpoint.go"
)

// imageMutants are in the order of an image's life.
var imageMutants = []mutant{
	{"diskOutrun", copying, "(s.images.ofCopy.finishing || s.env.Images.Behind())", "s.images.ofCopy.finishing"},
	{"noDictionaries", images, "d.frames.Begin(s.env.Packer)", "_ = d"},
	{"copyEndsUnsynced", copying, "case !s.images.finish(&s.images.ofCopy):", "case !s.images.finish(&s.images.ofCopy) && false:"},
	{"checkpointEndsUnsynced", checkpoint, "&& s.images.finish(image) {", "&& (s.images.finish(image) || true) {"},
	{"imageUnnamed", images, "s.journal.promise(&s.named[len(s.named)-1])", "_ = s.named"},
	{"keptCursorPastImage", checkpoint, "return s.journalledTo", "return s.checkpointAt"},
	{"keptMidCopy", "protocol/replica/keep.go", "return !s.images.ofCopy.open() &&", "return"},
	{"keptWithoutImages", "protocol/replica/keep.go", "= k.Unbroken, k.Images, k.ImagesBefore", "= k.Unbroken, nil, 0"},
	{"laterImagesDropped", images, "slices.Delete(s.named, 0, s.beforeCheckpoint), 0", "s.named[max(len(s.named)-1, 0):], 0"},
	{"oldImagesKept", images, "slices.Delete(s.named, 0, s.beforeCheckpoint), 0", "s.named, 0"},
	{"clearedImagesKept", "protocol/replica/stages.go", "s.images.forget()", "_ = s"},
	{"damageOverlooked", loading, "if m.Sum == sum {", "if true {"},
	{"damageUnrecorded", loading, "s.journal.promise(m)", "_ = m"},
	{"damageKeepsStable", loading, "min(s.stable, m.Purged), min(s.purged, m.Purged)", "s.stable+0, s.purged+0"},
	{"damageKeepsClaims", loading, "s.replaying.distrust()", "_ = s"},
	{"answersWhileLoading", "protocol/node/node.go", " && !s.Loading() {", " {"},
	{"checkpointWhileLoading", checkpoint, " || s.Loading() {", " {"},
	{"keptWhileLoading", "protocol/replica/keep.go", " && !s.Loading() }", " }"},
}

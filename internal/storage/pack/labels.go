package pack

import "regexp"

// A dictionary outlives the values that it was trained on, so it must hold nothing that deleting
// them should erase. It has only their labels: the names of JSON's fields and of XML's tags
// and attributes, with the punctuation around them. Other formats gain by the code alone.
var labels = regexp.MustCompile(`(?:` +
	`"?[\s{}\[\],]*[{,]\s*"` + labelName + `"\s*:[\s\[]*(?:true|false|null)?` + `|` +
	`</?` + labelName + `(?:/?>\s*|\s+` + labelName + `=)` + `|` +
	`"(?:/?>\s*|\s+` + labelName + `=)` +
	`)+"?`)

// labelName leaves out most data that serves as a map's key, such as addresses and numbers.
const labelName = `[A-Za-z_$][A-Za-z_$:-]*(?:[0-9]{1,2}[A-Za-z_]*)?`

// labelsOnly begins the text of each such dictionary. Earlier releases' have zeros there, and
// any text that values shared. They still expand their values, but pack no more.
var labelsOnly = []byte("labels only\x00\x00\x00\x00\x00")

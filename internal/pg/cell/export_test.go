package cell

const ArrayOverhead = arrayOverhead

const ElementOverhead = elementOverhead

var TextSQL = textSQL

# Writes index.html in the folder BUILT. It is PAGE with start.js and viewer.css in place of its references to them.
file(READ ${PAGE} page)
file(READ ${BUILT}/start.js script)
file(READ ${BUILT}/viewer.css style)
string(REPLACE "<script src=\"start.js\">" "<script>${script}" page "${page}")
string(REPLACE "<link rel=\"stylesheet\" href=\"viewer.css\" />" "<style>${style}</style>" page "${page}")
file(WRITE ${BUILT}/index.html "${page}")

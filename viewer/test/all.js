import "./attributes.test.js";
import "./connection.test.js";
import "./depth.test.js";
import "./patch.test.js";
import "./rulers.test.js";
import "./scheduler.test.js";
import "./search.test.js";
import "./stack.test.js";

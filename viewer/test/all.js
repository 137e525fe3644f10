import "./connection.test.js";
import "./layers.test.js";
import "./patch.test.js";
import "./probe.test.js";
import "./rulers.test.js";
import "./scheduler.test.js";
import "./stack.test.js";

// The compiler reads this file first. Whatever these mark @global, a program can use without
// importing it.

import "./hopwire/context";
import "./hopwire/post";
import "./hopwire/ref";
import "./hopwire/refuse";
import "./hopwire/tally";

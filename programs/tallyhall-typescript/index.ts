// Tallyhall, a clearing network. It has the kinds, messages and refusals of ../tallyhall, whose
// comments give the reasons for its rules, and for the order of its steps.

import "./accounts";
import "./trades";
import "./escrows";
import "./firms";

// The SDK's rules, each as a message. The tests beside this say what each must do.

import type {} from "./mistakes";
import "./letters";
import "./objects";
import "./values";

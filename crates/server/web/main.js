// The page of one member.

import { clear, showSilence, showStatus } from "./render.js";
import { watch } from "./session.js";

watch({ path: "v1/status", show: showStatus, showSilence, clear });

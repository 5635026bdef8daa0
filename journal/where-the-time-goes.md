# Where the time goes at 2 billion edges

> Area: testing and measuring. Status: current. Summary: the main job at full size, phase by phase, beside the hardware's limit

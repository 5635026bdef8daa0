# Blocks

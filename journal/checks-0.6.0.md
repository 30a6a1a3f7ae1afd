# Checks of the fixes for 0.6.0

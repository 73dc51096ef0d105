# Bugs examined for release 0.5

# Other engines' filters miss zeros, and a day of 1582

The model test found two bugs here. [PyIceberg's](pyiceberg-lists-missed-zeros.md) is fixed. [That of Delta's readers](delta-readers-own-filters.md) is open.

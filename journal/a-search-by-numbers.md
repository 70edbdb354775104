# A search by numbers

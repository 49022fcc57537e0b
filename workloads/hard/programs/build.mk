# Compiles four units side by side and links them. Objects go to a new folder, so that no run finds those of the last.
work := $(shell mktemp -d)

output: $(patsubst %.cc,$(work)/%.o,$(sort $(wildcard unit-*.cc)))
	ld --relocatable -o $@ $^
	rm -r $(work)

$(work)/%.o: %.cc
	c++ -std=c++17 -pipe -frandom-seed=$* -c -o $@ $<
